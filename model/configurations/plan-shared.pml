/* Hosts 0 and 1 have an old gateway. Its owner releases it, leaves or is destroyed. */
#define IS_UPGRADED 0
#define SHARER_SET 3
#include "../plan/model.pml"
