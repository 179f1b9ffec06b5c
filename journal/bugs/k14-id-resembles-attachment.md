# K14: an ID that only resembled an attachment was collected

It was a known limit, recorded in the documents by the models that wrote the code. `cni/rack 3/router 7/management address` was freed after a reboot.

**Cause.** The kind depended only on the prefix and the slashes.

**Fix.** Collection requires a valid network name, container ID and interface name, also of stored allocations. An ID of exactly that form still names an attachment, as the API documents.

**Test.** `TestIDThatNoPluginCanSendIsNotCollected`.

**Cost.** None.
