# Counting the free addresses beside a refusal

**Problem.** The testbed's checker called a refusal needless only if one host had kept its free addresses, without any trade, for the preceding 2 s, and if the refusing host had run throughout. It excused every request for a specific address. So it passed runs of `mass-failure` with over 1,000 refusals at 89% full.

| Option | Result |
|---|---|
| Sample the hosts more often | The samples would load the daemons, and a busy donor still trades between two. |
| Subtract the silent hosts' space from the unheld addresses | The history lacks what a host received between its last sample and its failure, so a full block would show false violations. |
| **Count the unheld addresses if every host is in reach. Otherwise sum the samples, up to that count (chosen)** | Exact in a connected fleet, down to the last address, and independent of the daemons' own counts |

On one history of 450 daemons, the old checker found 47 of 629 refusals needless. The new one finds all 629, beside at least 7,800 free addresses at the median. It also counts the starts that were served after over 2 s, so that a longer wait cannot hide a refusal.

A partition still excuses the 2 s after its heal, and a donor counts only 2 s after its own pause.

## Other wrong reports

| Report | Cause | Change |
|---|---|---|
| A heal took 82 s, beside PASS | A joiner was the first on its machine to log an old record. | A record that a host receives within 10 s of its start introduces no key, and a common digest limits the time. |
| Refusals during `block add` counted at half the fill. | The block counted from the start of the command. | It counts from its success. |
| A lost log line failed `convergence`. | A daemon does not log the records that it loads. | Only the final digests judge a stopped host that never logs a record. |
| Destroyed hosts of other machines kept their space. | The hook forgot one when its name was reused. | It compares the time in the machine ID with that of the destruction. |

The causes of the first and the last come from reading the code. Unit tests show them, but no run on several machines has checked either change.
