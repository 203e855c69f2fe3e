// The source of library1.so and library2.so, with N as 1 and 2:
//   gcc -DVERSION=N -O2 -g -gz=zlib -shared -fPIC -nostdlib -Wl,-z,noseparate-code -ffile-prefix-map=$PWD=. library.c -o libraryN.so
extern int report(const char *, int);
static int counts[64];

#if VERSION > 1
int added(int x) { return report("added", x) + report("twice", counts[x & 63]++); }
#endif

#define STEP(n)                                                  \
  int step##n(int x) {                                           \
    switch (x) {                                                 \
    case 0: return report("step " #n, counts[n]++) + 1;          \
    case 1: return report("one", n) * 3;                         \
    case 2: return counts[n] + report("two", counts[63 - n]);    \
    case 3: return report("three of " #n, x) - n;                \
    case 4: return counts[n]--;                                  \
    case 5: return report("five", n * n) ^ n;                    \
    }                                                            \
    return 0;                                                    \
  }
#define STEPS(d) STEP(d##0) STEP(d##1) STEP(d##2) STEP(d##3) STEP(d##4) STEP(d##5) STEP(d##6) STEP(d##7)
STEPS(1) STEPS(2) STEPS(3)

const char *names[] = {"one", "two", "five", "step 10", "step 20", "step 30"};
