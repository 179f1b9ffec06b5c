# N460: the removal of a pool caused an excessive order

Campaign seed 75016407 found an order for 4.8 × 10¹⁸ addresses, which its receiver rejected as malformed. The removal of a pool resets its count of allocations, and the host sampled that count once more before it closed the pool's market. The unsigned difference from the previous sample wrapped, and became the start rate.

A count below the previous sample now counts as a reset. `TestRemovalOfAPoolDoesNotRaiseItsStartRate` fails without that. A first test, which only removed a pool that every host had used, passed either way.
