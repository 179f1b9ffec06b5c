# Refusals among 16,000 hosts under faults

## The question

**Which starts does a fleet of 16,000 refuse during a mass failure and a split, with delay between the zones and real power losses, and why?** One machine carries 1,800 daemons, and its processors then saturate, which hides every other cause. Earlier runs of `zones-faults` had no delay, their power loss was a kill, and their checker excused most refusals of resumed hosts. The fleet needs 140 machines of 8 cores. A run of 140 daemons on 14 small machines first checks the scripts.
