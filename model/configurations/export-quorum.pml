/* One member exports through three of four voters, of which one is replaced in every epoch. */
#define FEATURES EXPORTS
#define MEMBER_COUNT 1
#define FOREIGN_COUNT 2
#define VOTER_COUNT 4
#define VOTERS(number) (15 - BIT((number) % 4))
#define ROUND_LIMIT 4
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
