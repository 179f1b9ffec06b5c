/* Undetectable: a seed without --cluster-id is reinstalled and cut off, and founds without a token. */
#define HAS_CLUSTER_ID 0
#define MAY_SPLIT 1
#define NEEDS_TOKEN 0
#include "../identity/founding.pml"
