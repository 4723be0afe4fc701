#pragma once

#include "base/bytes.h"

namespace widecore {

// Adds `input` to the directory that the environment variable WIDECORE_FUZZ_CORPUS names, if any.
// A fuzzer calls it from LLVMFuzzerInitialize(), so that its seeds always have the current formats.
void write_seed(Bytes input);

}  // namespace widecore
