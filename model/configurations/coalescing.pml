/* Two adjacent addresses. One arrives from the other domain with a generation above that of every epoch. */
#define FEATURES (GRANTS | INBOUND_EXPORTS)
#define ADDRESS_COUNT 2
#define INITIAL_OWNER(address) ((address) * FOREIGN)
#define FOREIGN_GENERATION 8
#define FOREIGN_COUNT 2
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
