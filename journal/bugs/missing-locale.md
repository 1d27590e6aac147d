# A missing locale emptied a sweep (K8)

**Found by** an independent tester (a model) of the clients. With `LANG=de_DE.UTF-8` on a machine without that locale, `shunt sweep --where` found no row for a non-ASCII name, and exited with 0.

**Cause.** If any locale category is not installed, the JVM decodes its arguments as ASCII and replaces every other byte with U+FFFD. `bin/shunt` replaced only the literal names `C` and `POSIX`.

**Fix.** `bin/shunt` asks `locale charmap` for the effective encoding, and uses `C.UTF-8` if that is ASCII or a category is missing. An installed locale with another
encoding is kept. Any argument that still has U+FFFD is a usage error, which covers a terminal whose encoding differs from its locale.

**Cost.** An argument can no longer hold a real U+FFFD. In `--where`, JSON's `\ufffd` still can.

**Tests.** `LauncherIT.decodesUtf8ArgumentsWithoutTheirLocale` and `refusesAnArgumentThatItCannotDecode`.
