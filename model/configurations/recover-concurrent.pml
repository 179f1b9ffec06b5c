/* Two members run the command, concurrently or in turn, and one may be destroyed. */
#define COORDINATORS (BIT(0) | BIT(1))
#define ATTEMPT_LIMIT 3
#define ROUND_LIMIT 2
#define DESTRUCTION_LIMIT 1
#define RESTART_LIMIT 0
#define IS_DONOR_JOINER 0
#include "../recovery/model.pml"
