# N38: a starting daemon kept a removed key

**Found.** A model acting as a tester found it. `key remove` exited with 0 while the daemon was starting, and that daemon went on accepting the key.

**Cause.** The daemon read the key file before it created its socket. In between, the command found no daemon to tell.

**Fix.** The daemon reads the file again whenever it has created its socket. The command writes the file before it connects, so either it reaches the daemon or that reading sees its change. A reload closes the links of a removed key. The same holds for a socket that is created again after a deletion.

**Test.** `TestKeyThatIsRemovedDuringTheStartIsRefused`.

**Cost.** One more read of a small file at each start.
