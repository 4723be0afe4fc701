# An import could not reach a cluster with TLS on only some ports

## How it showed

An independent model that tested the security guards found it. With a password and `internode_tls` but no `cql_tls`,
either the admin call or the CQL handshake failed.

## Cause

One flag decided about TLS for both ports.

## Fix

`--target-admin-tls-ca-file` applies to the admin call, and the error names it.

The same code looked at error codes, which the admin API does not return. So a refusal because of purged deletions gave
the wrong advice, and a failed renewal of the hold ended the import although the hold was still valid. Both are
corrected.

## Tests

`test_import_uses_tls_only_for_the_admin_api`, and `test_purge_hold_protects_the_deletions_after_the_snapshots` for the
advice. No test covers a failed renewal, which is due only after ten minutes.
