/* Two members run the command, while a host joins and exports. */
#define COORDINATORS (BIT(0) | BIT(1))
#define ATTEMPT_LIMIT 2
#define ROUND_LIMIT 1
#define DESTRUCTION_LIMIT 1
#define RESTART_LIMIT 0
#define IS_DONOR_JOINER 1
#include "../recovery/model.pml"
