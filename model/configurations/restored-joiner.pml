/* One of three voters loses the admission of a host that receives an export. */
#define FEATURES (INBOUND_EXPORTS | JOINER | RESTORE)
#define MEMBER_COUNT 1
#define VOTER_COUNT 3
#define INITIAL_OWNER(address) FOREIGN
#define FOREIGN_COUNT 2
#define ROUND_LIMIT 3
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
