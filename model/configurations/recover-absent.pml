/* A host of another domain is down during the recovery. It returns, and may be destroyed before it reports. */
#define COORDINATORS BIT(0)
#define ATTEMPT_LIMIT 1
#define ROUND_LIMIT 2
#define DESTRUCTION_LIMIT 1
#define RESTART_LIMIT 1
#define IS_DONOR_JOINER 0
#define HAS_ABSENT_HOST 1
#include "../recovery/model.pml"
