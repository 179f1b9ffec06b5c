# Where the time goes

## The questions

1. **In `zones`, with 16,000 daemons and 1,600 joiners, how far is each phase and each kind of start from the hardware's limit, and what fills the difference?** Earlier runs recorded only a start's total time, so "the machines were slow" was an inference. Every host receives every record, so a smaller fleet has other costs. The daemons need about 1 TB of memory: 140 machines of 8 cores, at 16 daemons per core.
2. **At what start rate does the fleet break, and why? At what fill, with 60 ms between its sites?** Every host merges every record, and the root limits a wave to 3,072 spans. Both limits depend on the fleet's rate of records and not on its size, so 4,000 daemons at the fleet-wide rates of 16,000 can show them. One machine cannot: 32 cores hold 1,800 daemons at the base rate. That needs 35 machines of 8 cores, at the same density.
