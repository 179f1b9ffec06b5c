/* Undetectable: a seed without --cluster-id is reinstalled and cut off. */
#define HAS_CLUSTER_ID 0
#define MAY_SPLIT 1
#include "../identity/founding.pml"
