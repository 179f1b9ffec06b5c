/* Three successive commands reserve or unreserve one CIDR. Any of them can be interrupted. */
#define COMMAND_LIMIT 3
#define REVISION_LIMIT 3
#include "../plan/commands.pml"
