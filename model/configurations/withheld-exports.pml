/* The configuration exports at cluster version 6. */
#define FEATURES (GRANTS | EXPORTS | INBOUND_EXPORTS | WITHHOLDING)
#define VOTER_COUNT 2
#define VOTERS(number) BIT((number) % 2)
#define FOREIGN_GENERATION 8
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
