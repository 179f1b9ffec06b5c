#include "textflag.h"

#define SYS_sched_setscheduler 119
#define SCHED_RR 2

TEXT ·startProcess(SB), NOSPLIT|NOFRAME, $0-0
	MOVD $0, R0
	MOVD $SCHED_RR, R1
	MOVD $·realTimePriority(SB), R2
	MOVD $SYS_sched_setscheduler, R8
	SVC
	JMP  _rt0_arm64_linux(SB)
