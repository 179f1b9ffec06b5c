package main

const setnsSyscall = 268
