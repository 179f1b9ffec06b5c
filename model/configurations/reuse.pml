/* A machine keeps its name and machine ID when it is reinstalled. */
#define ALLOWS_UNDETECTABLE 0
#include "../evidence/reuse.pml"
