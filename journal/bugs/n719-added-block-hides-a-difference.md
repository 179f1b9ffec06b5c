# N719: `check` passed beside a lasting difference if a block was added meanwhile

**Found by.** A tester (a model), as a lead: 8 of 8 real checks passed beside a patched peer that drops one record. N706's fix had widened the window from 3 s to 30 s.

**Cause.** An added block moves the 64 segments. Later passes compared the first pass's indexes, which now covered other addresses, and found them equal. The check started again only if it had not passed.

**Fix.** A check without a finding always starts again after an added block.

**Test.** `TestCheckFindsAMissingRecordWhileABlockIsAdded` fails without the fix.

**Cost.** A check during `block add` takes twice as long.
