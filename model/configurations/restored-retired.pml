/* A host that was admitted under a gap retires while the gap is open. */
#define FEATURES (INBOUND_EXPORTS | JOINER | RESTORE)
#define MEMBER_COUNT 1
#define VOTER_COUNT 3
#define INITIAL_OWNER(address) FOREIGN
#define FOREIGN_COUNT 2
#define STORING_VOTERS (is_restored -> 5 : 3)
#define POLLED_VOTERS (is_restored -> STORING_VOTERS : 0) /* No round precedes the restore. */
#define ROUND_LIMIT 5
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
