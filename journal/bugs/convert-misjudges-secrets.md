# `convert` made secrets of plain settings, and wrote a short password in the clear

**Found** by the tester of the fixes to hooks, volumes and `convert`.

**Showed.** SORTKEY, CACHE_BYPASS and any value that held the shell's OLDPWD became secrets. So did DIALECT=postgresql beside the password postgres. DB_PASSWORD=123 stayed in `env`.

**Cause.** The pattern for names had been widened, and every short value was taken for a switch.

**Fix.** Common words that end in KEY or PASS are excepted. A short value is plain only if it is a switch, or the name does not end in a secret's word. The first fix also passed over a password that is a service's or an image's name, and let those words overrule SECRET and TOKEN. A second tester showed that both wrote secrets in the clear, so DIALECT=postgresql is again a secret beside the password postgres.

**Cost.** It is still a guess from names. A password of 0, 1 or yes is taken for a switch.

**Tests.** `TestPlainSettingsStayPlainAndShortPasswordsSecret`.
