/* A founder and a joiner, while the voter changes in every epoch. */
#define FEATURES (GRANTS | JOINER)
#define VOTER_COUNT 2
#define VOTERS(number) BIT((number) % 2)
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
