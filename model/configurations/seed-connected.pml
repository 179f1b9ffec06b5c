/* A seed without --cluster-id is reinstalled within reach of a member. */
#define HAS_CLUSTER_ID 0
#define MAY_SPLIT 0
#define NEEDS_TOKEN 0
#include "../identity/founding.pml"
