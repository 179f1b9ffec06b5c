/* Grants and transfers between domains, while the voter changes in every epoch. */
#define FEATURES (GRANTS | EXPORTS | INBOUND_EXPORTS)
#define VOTER_COUNT 2
#define VOTERS(number) BIT((number) % 2)
#define FOREIGN_GENERATION 8
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
