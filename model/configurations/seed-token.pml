/* The default: a seed without --cluster-id is reinstalled, through any split, after the founding token was deleted. */
#define HAS_CLUSTER_ID 0
#define MAY_SPLIT 1
#define NEEDS_TOKEN 1
#include "../identity/founding.pml"
