#include "textflag.h"

#define SYS_sched_setscheduler 144
#define SCHED_RR 2

TEXT ·startProcess(SB), NOSPLIT|NOFRAME, $0-0
	MOVL $0, DI
	MOVL $SCHED_RR, SI
	LEAQ ·realTimePriority(SB), DX
	MOVL $SYS_sched_setscheduler, AX
	SYSCALL
	JMP  _rt0_amd64_linux(SB)
