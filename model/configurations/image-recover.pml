#include "../identity/recover.pml"
