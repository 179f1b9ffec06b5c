/* The configuration export-quorum at cluster version 6. */
#define FEATURES (EXPORTS | WITHHOLDING)
#define MEMBER_COUNT 1
#define FOREIGN_COUNT 2
#define VOTER_COUNT 4
#define VOTERS(number) (15 - BIT((number) % 4))
#define ROUND_LIMIT 4
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
