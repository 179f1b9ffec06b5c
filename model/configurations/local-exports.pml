/* A member exports to a member that may be suspended, so a domain can take over its own export. */
#define FEATURES (GRANTS | LOCAL_EXPORTS)
#define VOTER_COUNT 2
#define VOTERS(number) BIT((number) % 2)
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
