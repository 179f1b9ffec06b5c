/* A seed with --cluster-id is reinstalled, through any split. */
#define HAS_CLUSTER_ID 1
#define MAY_SPLIT 1
#define NEEDS_TOKEN 0
#include "../identity/founding.pml"
