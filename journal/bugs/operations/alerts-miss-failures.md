# An alert fired for successful requests, and none for refused writes

**Found by** an independent model that followed the manual as a new operator.

**Symptom.** The critical `WidecoreRequestsFailing` fired on six nodes during 8,575 successful bids with partial results. After a clock step, two of three nodes were unready and 3,626 writes failed, with no alert pending.

**Cause.** The rule counted the coordinator's failures. Those include omitted keys and internal attempts, and exclude writes that a node refuses earlier. No metric showed readiness.

**Fix.** The rule counts error responses. `widecore_ready` and `WidecoreNodeUnready` are new.

**Cost.** More than one invalid statement per second also raises the alert, which no longer names a reason.

**Tests.** `test_partial_results_raise_no_critical_alert` and `test_unready_node_raises_an_alert`.
