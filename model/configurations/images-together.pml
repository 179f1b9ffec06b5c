/* Three hosts boot together from old images. */
#include "../identity/witnesses.pml"
