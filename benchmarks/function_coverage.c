// Preloaded by order_shop_code.py: records which functions the `nestgate shop` processes call.
//
// The file that NESTGATE_COVERAGE_FILE names has one byte for each address of the program. A function
// that is marked NOT_CALLED gets a breakpoint, which its first call removes. For x86-64 only.
#define _GNU_SOURCE
#include <elf.h>
#include <err.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

enum { NOT_CALLED = 1, CALLED = 2, BREAKPOINT = 0xcc };

static unsigned char *program, *states, *original_bytes;

static void handle_breakpoint(int signal, siginfo_t *information, void *context) {
    greg_t address = --((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP];
    size_t offset = (unsigned char *)address - program;
    states[offset] = CALLED;
    program[offset] = original_bytes[offset];
}

__attribute__((constructor)) static void set_breakpoints(int argument_count, char **arguments) {
    if (argument_count < 2 || strcmp(arguments[1], "shop") != 0) return;
    program = (unsigned char *)getauxval(AT_PHDR) - sizeof(Elf64_Ehdr);
    int file = open(getenv("NESTGATE_COVERAGE_FILE"), O_RDWR | O_CLOEXEC);
    size_t size = lseek(file, 0, SEEK_END);
    states = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    original_bytes = malloc(size);
    if (states == MAP_FAILED || mprotect(program, size, PROT_READ | PROT_WRITE | PROT_EXEC) != 0)
        err(2, "cannot set the breakpoints of NESTGATE_COVERAGE_FILE");
    struct sigaction action = {.sa_sigaction = handle_breakpoint, .sa_flags = SA_SIGINFO};
    sigaction(SIGTRAP, &action, NULL);
    for (size_t offset = 0; offset < size; offset++) {
        original_bytes[offset] = program[offset];
        if (states[offset] == NOT_CALLED) program[offset] = BREAKPOINT;
    }
}
