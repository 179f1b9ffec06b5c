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

## A running host that has been cut off

A model's audit of the limits judged the third row fixable, at the cost of [K18](k18-rebooted-host-refuses.md).

**Fix.** After a long downtime, confirmed witnesses count only together with the answers of a majority: of the voters of the host's site or of a witness's site, or of up to 42 members from all parts of its site's table. The host asks them itself (`verification/quorum.go`).

**Rejected.** A witness could report that it has no quorum. But an idle host of a large site dials few voters, and a newer epoch from the image ends its record of failed polls, so it often does not know.

**What remains.** The first two rows, and a running majority that has been cut off since the image, such as a whole other site. That equals a reboot after the loss of the host's own site.

**Test.** `TestImageBesideARunningOutdatedHostAllocatesNoDuplicate`, formerly an expected failure, and the model's rule `distrust_running_witness`.

**Cost.** A boot after a long downtime takes up to 21 more dials and 1.6 ms more (simulated, 60 hosts), and 0.4 s more if its site's voters are silent. The dials of a power failure are unchanged. Beside only a minority, as among the last survivors of the only site, such a host needs `confirm-state` or `recover`. `TestRebootBesideARunningPeerWithoutAQuorumNeedsNoOperator` required the opposite, and was replaced.

**Two exceptions.** With the first version, `recover` waited for such a host without end in 4 of 6,000 random schedules. Three had a host without a row or a range, which can allocate nothing from its disk, and now needs no majority. The fourth was the harmless history of the third row. There the poll of `recover` then stood for the majority (`TestRecoveryConfirmsAHostThatReachesOnlyAMinority`). That let any `recover` confirm an old image, which [N620](n620-refused-recover-confirms-a-snapshot.md) has fixed.
