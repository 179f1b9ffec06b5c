# K9: the import missed refused hosts and host-local records

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** `import --finish` succeeded while another seed was refusing a host with containers, and through the API even on the refusing seed. `import --empty` succeeded on a host with a restricted scan, beside host-local's record of a running container. Each gave a duplicate.

**Cause.** The command line, not the daemon, looked for refusals, and only for the local ones. Nothing compared the input with host-local's directory.

**Fix.** Each report carries its sender's latest refusal, and the daemon's guard refuses on any. The check in the command line is deleted. If the scan cannot show every address, `import` fails for each record under `/var/lib/cni/networks` that is in a block and missing from the input. With a complete scan the gate already protects those containers.

**Test.** `TestFinishImportSeesAHostThatAnotherMemberRefuses` and `TestHostLocalRecordOutsideTheInputFailsAfterAPartialScan`.

**Cost.** A misconfigured daemon anywhere in the fleet delays `import --finish` until a minute after its last attempt. A stale record needs `--force` on a host with a partial scan.
