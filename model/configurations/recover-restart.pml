/* A member and a host of another domain run the command. Any host may restart, and a member may be destroyed. */
#define COORDINATORS (BIT(0) | BIT(FOREIGN))
#define ATTEMPT_LIMIT 2
#define ROUND_LIMIT 1
#define DESTRUCTION_LIMIT 1
#define RESTART_LIMIT 1
#define IS_DONOR_JOINER 0
#include "../recovery/model.pml"
