# Where the time goes

## The questions

1. **In `zones`, with 16,000 daemons and 1,600 joiners, how far is each phase and each kind of start from the hardware's limit, and what fills the difference?** Earlier runs recorded only a start's total time, so "the machines were slow" was an inference. Every host receives every record, so a smaller fleet has other costs. The daemons need about 1 TB of memory: 140 machines of 8 cores, at 16 daemons per core.
