/* The configuration seal-exports at cluster version 6. */
#define FEATURES (GRANTS | EXPORTS | LOCAL_EXPORTS | WITHHOLDING)
#define VOTER_COUNT 2
#define VOTERS(number) BIT((number) % 2)
#define MAY_RETIRE false
#define SEAL_EPOCH 2
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
