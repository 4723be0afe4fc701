# One literal blocked logins and the exit for minutes

## How it showed

An independent model that tested resource limits sent 26 nested sets around 700 long decimals. A login got no answer in 15 s, and
the node still ran 90 s after SIGTERM.

## Cause

Each level normalized and encoded all inner ones on the auxiliary thread, uncharged and with a new work counter.

## Fix

A compilation has one work counter, and [normalization is charged](uncharged-comparisons.md), also for bound values and JSON.

## Cost

A collection with a set or map is traversed once more. A set of more than a few hundred decimals of maximum length is refused.

## Tests

`RequestLimitTest.NestedLiteralSharesOneWorkLimit`.
