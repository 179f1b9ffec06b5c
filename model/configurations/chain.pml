/* Three members, so that a grant can be passed on. */
#define FEATURES GRANTS
#define MEMBER_COUNT 3
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
