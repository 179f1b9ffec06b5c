package main

const setnsSyscall = 308
