# N129: `gc --list` freed allocations that the list named

A model acting as a tester found it. The ID had a comment after it, a capital letter with `--network`, or a byte order mark in the middle of the file.

**Cause.** Each made the line match nothing.

**Fix.** All three are ignored. An ID may contain `#`, so each possible start of the comment counts.

**Test.** `TestListKeepsEveryIDThatItNames`.

**Cost.** None.
