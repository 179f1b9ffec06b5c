/* Five voters, of which one loses its vote. */
#define VOTER_COUNT 5
#include "../ballots/model.pml"
