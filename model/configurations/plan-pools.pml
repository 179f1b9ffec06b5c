/* A pool is added and removed while hosts are cut off or destroyed, and the deciding domain is lost. */
#include "../plan/pools.pml"
