# N19: a namespace path prevented every later start

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** Garbage collection saved the Latin-1 path of a network namespace. The daemon never started again.

**Cause.** The CBOR encoder writes any Go string, but the decoder demanded UTF-8.

**Fix.** The one decoder accepts every string, so directories with such an entry open. New entries store such a path as bytes under another key, so that a rollback can read them.

**Test.** `TestNamespacePathThatIsNotUTF8SurvivesARestart`.

**Cost.** After a rollback, such an allocation has no path.
