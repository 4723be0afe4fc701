# Clients without credentials exceeded the memory budget

## How it showed

An independent model that tested resource limits sent 2,500 OPTIONS on each of 2,000 connections and read nothing. A node of 512 MiB reached 1.3 GiB.

## Cause

Only results counted as unsent output. Other frames were bounded for each connection alone, at 512 KiB.

## Fix

Until its handshake is complete, a connection may have 4 KiB unsent, and its socket does not read ahead. Afterwards errors and SUPPORTED frames count like results.

## Cost

None.

## Tests

`NodeTest.ClientInTheHandshakeCanLeaveLittleOutputUnsent`.
