# N137: a late reply failed a newer claim

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** A static request got 409 for an address that had been released before the request began.

**Cause.** The owner's reply to an earlier request failed every queued claim for that address.

**Fix.** The reply repeats the time at which its request was sent, and fails only the claims that were queued by then.

**Test.** `TestReplyToAnEarlierClaimFailsNoLaterOne`.

**Cost.** One optional field in each message. An older owner omits it, and its replies count as before.
