/* A sealed address is granted and exported, while the voter changes in every epoch. */
#define FEATURES (GRANTS | EXPORTS | LOCAL_EXPORTS)
#define VOTER_COUNT 2
#define VOTERS(number) BIT((number) % 2)
#define MAY_RETIRE false
#define SEAL_EPOCH 2
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
