/* Two joiners serve before they have the ring, while an old image boots. */
#include "../identity/partial.pml"
