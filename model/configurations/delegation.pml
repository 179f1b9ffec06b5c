/* Three voters, of which one passes its vote to a proxy. */
#define VOTER_COUNT 3
#include "../ballots/delegation.pml"
