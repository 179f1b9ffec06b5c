/* A host is cut off just after a false report about it. */
#define ALLOWS_UNDETECTABLE 1
#include "../evidence/reuse.pml"
