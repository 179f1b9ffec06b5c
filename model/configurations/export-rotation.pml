/* One member exports over four rounds, while the voter changes in every epoch. */
#define FEATURES (EXPORTS | INBOUND_EXPORTS)
#define MEMBER_COUNT 1
#define FOREIGN_COUNT 2
#define VOTER_COUNT 2
#define VOTERS(number) BIT((number) % 2)
#define FOREIGN_GENERATION 8
#define ROUND_LIMIT 4
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
