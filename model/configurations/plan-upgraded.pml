/* A cluster of version 1 selects the deciding domain, grows and reserves. */
#define IS_UPGRADED 1
#define RECOVERY_LIMIT 0
#include "../plan/model.pml"
