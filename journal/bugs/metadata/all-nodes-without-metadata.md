# No node starts once every running node has lost its metadata file

**Found by** an independent model that tested witnesses.

**Symptom.** Three nodes are killed and lose only `metadata/metadata`. None is ready after 45 s: "no metadata leader has admitted the node". 0.2.0 does the same. The founder also waits if it loses the file while both others are dead, and `recover-metadata-quorum` and `accept-data-loss` then answer "the node is still starting". All start if only one or two of three running nodes lost the file.

**Cause.** Not traced.

**Fix.** Open; none was attempted.

**Test.** `MetadataForkTest.KnownIssueNoNodeStartsIfAllLostTheirMetadata`, an expected failure, shows the first case.
