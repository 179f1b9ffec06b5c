# N61: a large annotation failed ADD and DEL

A model acting as a tester found it. A pod with 210 kB of JSON in an annotation could neither start nor be deleted.

**Cause.** The limit on JSON values counted separators inside strings. Also, 256 KiB of `<` is 1.5 MiB once escaped.

**Fix.** The count skips strings, and the size limit is 2 MiB.

**Test.** `TestLargestAnnotationIsAccepted`.

**Cost.** None.
