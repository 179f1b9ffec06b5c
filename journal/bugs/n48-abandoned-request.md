# N48: an abandoned request stayed allocated

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** A PUT whose caller disconnected just before the reply kept its allocation, even after a GET had returned 404.

**Cause.** The daemon checked the connection, then committed the allocation, then wrote the reply, and ignored a failure of that write.

**Fix.** The write of the reply is the commit. The connection makes one non-blocking write under the rollback table's mutex. If the caller has closed its socket, the write fails and the allocation is rolled back. No lookup can run between the two.

**Alternatives.** Releasing the allocation after a failed write is unsafe: a GET may have returned it in between.

**Test.** `TestAllocationIsCommittedOnlyByItsReply` and `TestDeliveryFailsOnlyForACallerThatHasDisconnected`.

**Cost.** Replies to PUT are written one at a time. A caller that pipelines requests is checked just before its next request runs instead, because fasthttp buffers those replies. The Docker driver keeps the earlier check, and garbage collection frees what dockerd abandons.
