/* Two adjacent addresses. One arrives from the other domain with a generation that the second epoch reaches. */
#define FEATURES (EXPORTS | INBOUND_EXPORTS)
#define MEMBER_COUNT 1
#define ADDRESS_COUNT 2
#define INITIAL_OWNER(address) ((address) * FOREIGN)
#define FOREIGN_GENERATION 2
#define FOREIGN_COUNT 2
#define ROUND_LIMIT 4
#define WRITE_LIMIT 3
#include "../protocol/model.pml"
