/* An address of a far higher generation arrives from the other domain, and is then exported inside the domain. */
#define FEATURES (LOCAL_EXPORTS | INBOUND_EXPORTS)
#define INITIAL_OWNER(address) FOREIGN
#define FOREIGN_GENERATION 8
#define FOREIGN_COUNT 2
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
