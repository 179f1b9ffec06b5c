/* The deciding domain loses its voters, while a host that may have their last plan is absent. */
#define IS_UPGRADED 0
#define RECOVERY_LIMIT 1
#include "../plan/model.pml"
