// The source of throwing1.so and throwing2.so, with N as 1 and 2:
//   g++ -DVERSION=N -O2 -s -shared -fPIC -nostdlib -fno-reorder-blocks-and-partition -Wl,-z,noseparate-code throwing.cpp -o throwingN.so
extern int work(int, void *);
struct Guard { int room[8]; Guard(int); ~Guard(); };
struct Slight { int code; };
struct Grave { int code; };

#define TASK(n)                                                                   \
  int task##n(int x, int y) {                                                     \
    Guard outer(n);                                                               \
    if (VERSION > 1 && n % 3 == 0) { Guard added(y); x += work(y, &added); }      \
    for (int i = 0; i < x; i++) {                                                 \
      Guard inner(i);                                                             \
      if (n % 4 == 0) { y += work(i * n, &inner); continue; }                     \
      try { y += work(i, &outer) + (n % 2 ? work(y, &inner) : 0); }               \
      catch (Slight &s) { y -= work(s.code, 0); }                                 \
      catch (Grave &g) { if (n % 5 == VERSION) throw; y = g.code; }               \
    }                                                                             \
    return y;                                                                     \
  }
#define TASKS(d) TASK(d##0) TASK(d##1) TASK(d##2) TASK(d##3) TASK(d##4) TASK(d##5) TASK(d##6) TASK(d##7)
TASKS(1) TASKS(2) TASKS(3) TASKS(4) TASKS(5)
