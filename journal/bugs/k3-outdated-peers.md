# K3: outdated hosts confirmed each other

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** A day-old image and a host that had been off since then booted where they reached only each other. Each confirmed the other, and the image allocated a third host's addresses.

**Cause.** Any unconfirmed member counted as a witness after 5 s.

**Fix.** From cluster version 4, unconfirmed witnesses count only if the host has the replicas of a majority of its site's voters. A witness's answer is causal, and lists the voters whose replicas it has merged in the last 30 s, so the list spreads over the existing links without a dial. `model/identity/quorum.pml` came first.

A model that acted as a tester then found that this blocked a whole site. Its hosts had stopped 15 s apart, so its last voters were in other sites, and it booted cut off. If at least half of a site's members are suspended, a majority of its members now counts too (`TestCutOffSiteRecoversAfterItsHostsHaveStoppedOneByOne`). The model does not cover that rule.

**What remains, and why.** In each case a harmless history gives the booting hosts the same disks and the same messages, and P31 requires a confirmation there.

| The image reaches | The harmless history |
|---|---|
| No host, and lists no other member | The only host of a cluster reboots. |
| Outdated hosts that are a majority of the voters that their disks list, or of such members. The smallest case has two of three hosts. | All three lost power when the image was taken, and the third never returns. |
| A running host that has been cut off since the image | All other hosts were destroyed at that time, and the host reboots beside the one survivor. `recover` needs that confirmation too. |

**Test.** `TestOutdatedMinorityDoesNotConfirmAnOldImage`, `TestSiteRecoversFromAPowerFailureOnceMostVotersReturn`, `TestMinorityThatRebootsQuicklyServesAndNeedsOnlyOneConfirmation`. `TestRebootedHostsConfirmEachOther` required this bug, and now runs at cluster version 3. The campaign's operator now runs `confirm-state` also if a quorum is lost and no running member is confirmed; 3 of the 1,500 fixed seeds need that. The remainders are expected failures in `verification/undetectable_test.go`.

**Cost.** Hosts that all have rebooted, and reach neither a confirmed host nor most voters of their site, stay unconfirmed. After a short downtime they serve only their own space, and after a long one nothing. If those voters are destroyed, one host needs `confirm-state` before `recover`. An unconfirmed host asks its unconfirmed neighbors every 0.4 s.
