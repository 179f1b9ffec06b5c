/* Three voters decide the rounds of two members, and a value may be proposed again. */
#define FEATURES GRANTS
#define VOTER_COUNT 3
#define ROUND_LIMIT 3
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
