# N585: with the scan off, a repeated ADD took a running container's address

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** With `scan = "off"`, an ADD of an attached ID from another namespace succeeded. Two namespaces on one bridge had one address, and `check` passed.

**Cause.** The check of a repetition took a restricted scan, which may list nothing, as proof that the recorded namespace was gone. The tester's lead was right too: if the daemon rejected the container's name, the plugin repeated its request without any attribute, and so without the namespace that the check needs.

**Fix.** A restricted scan that has not seen the recorded namespace refuses the request. The plugin then looks itself. If no thread is in that namespace, and its path is gone or the plugin has deleted its interface, the plugin repeats the request with `vacated_netns`. The search for threads now compares cookies, because the kernel reuses the inode of an ended namespace at once. After a rejection, the plugin omits one attribute at a time, and the namespace last.

**Alternatives.** A refusal alone would block an ID for good after its container died without a DEL, because a restricted scan collects nothing. A daemon that opens the path itself cannot tell an ended namespace from one that its own mounts lack, which is a usual reason for the setting.

**Failed attempt.** The first version omitted `vacated_netns` before the name, so a container with a rejected name could never move. The test found that.

**Tests.** `TestRepeatedAddInAnotherNamespaceWithoutAScan` and `TestRestrictedScanDoesNotShowThatANamespaceIsGone`.

**Cost.** With a restricted scan, a move takes two more requests and a search of `/proc`, and another client of the API must release the ID or send the field. A namespace whose path has over 512 bytes or a control character is still not recorded.
