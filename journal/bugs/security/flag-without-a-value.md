# An empty flag discarded the next one

**Found by** an independent model that tested roles, TLS and bad input.

**Symptom.** A start script expanded `--s3-config-file=$UNSET --cql-tls=true`. The node accepted passwords without TLS, and logged nothing. With `--seeds` as the second flag, it founded a second cluster.

**Cause.** CLI11 takes the next argument as the value of `--name=`, and of `--name`, even if that argument is a flag. Every command had this defect.

**Fix.** `main` refuses `--name=`, and gives every option of every command a validator that refuses a value starting with `--`.

The first idea was to read `--name=` as an empty value. But CLI11 converts an empty value to 0, and for several flags an empty text means "off" or "all", so an unset variable would still change the meaning silently.
`--name=` never gave an empty value, so refusing it breaks no working command. `--name ''` still gives one.

**Cost.** A file or snapshot name that starts with `--` needs another spelling, such as `./--name`.

**Tests.** `test_flag_without_a_value_is_refused`, `test_empty_argument_is_an_empty_setting`.
