# TLS 1.3 records without SSL_read and SSL_write

## Problem

With 130 connections per core, TLS on both ports cost about 7 us per operation, although an operation encrypts only 1.5 KB. In a profile of 0.3.0,
OpenSSL had a sixth of the busy samples. Each record passed OpenSSL's state machine, a memory BIO and a record buffer of its own connection, all of them
cold, and each receive ended with a second `SSL_read` that found nothing.

The encryption alone, in a small program with 260 cold contexts on a Xeon at 2.1 GHz and OpenSSL 3.0, in us per record:

| Cipher | Interface | 100 bytes | 1,400 bytes |
|---|---|---|---|
| AES-256-GCM | EVP | 0.59 | 1.07 |
| AES-256-GCM | The provider's functions, called directly | 0.42 | 0.88 |
| AES-128-GCM | EVP | 0.54 | 0.92 |

So a request and its response need 1.7 us, and their share of the internode records about 0.5 us more.

## Options

- **Kernel TLS** needs a module that the test machines lack.
- **Another TLS library.** Debian has no build of BoringSSL or s2n for general use.
- **The provider's functions** would save 0.4 us per operation by skipping EVP's parameter lookups, through an interface that few applications use. Not built.
- **Preferring AES-128** would save 0.2 us, and override the choice of clients. Not built.
- **Encrypting inside the transport's stream** would save two task switches and a copy. It was rejected on paper, because decryption would run in
  a completion handler, which cannot yield.
- **The record protocol of TLS 1.3, written here on OpenSSL's ciphers.** Chosen. OpenSSL still does the handshake, and all cryptography.

The record layer takes the traffic secrets from OpenSSL's key log callback, as users of kernel TLS did before OpenSSL supported it, and then frees the `SSL` object with its buffers.
It handles padding, alerts, key updates and tickets. TLS 1.2, AES-CCM and clients that limit the fragment size keep OpenSSL's record layer, behind the same interface.

## Result

Two clusters of six one-core nodes ran `bid-lookup-cached` side by side on an otherwise idle EPYC machine, at 25,000 operations/s and 130 connections per core. One had TLS on both ports. There were two pairs of runs before the change, and only one for each row after it:

| Records | Lookups by | CPU per operation without TLS, us | With TLS | Difference |
|---|---|---|---|---|
| OpenSSL's | TCP | 29.1, 28.0 | 35.9, 34.9 | 6.8, 6.9 |
| Ours | TCP | 31.8 | 34.7 | **2.9** |
| Ours | [Datagram](datagram-lookups.md) | 29.3 | 30.7 | **1.4** |

The differences understate the work a little, because a busier core batches more.

## Costs

About 200 lines of security-relevant protocol code are now ours. `RecordLayerTest` runs them against OpenSSL's implementation, for each cipher and both roles, and `Tls13ControlRecordTest` against malformed records.
Java's key updates and a Go client were tried by hand.
Unlike OpenSSL 3.0, the record layer updates its sending key after 256 GiB, below the limit that RFC 8446 sets for AES-GCM, because an internode connection can last for months.
It counts bytes and not records, so that few drivers ever receive an update.
