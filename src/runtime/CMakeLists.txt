add_widecore_module(runtime widecore_base uring Threads::Threads
                    $<$<NOT:$<BOOL:${WIDECORE_SANITIZE}>>:mimalloc>)
