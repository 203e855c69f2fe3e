# Installing, tried as a user would

The units had only been read, and the arm64 program only compiled.

## systemd
Nine Debian 12 containers (`systemd-nspawn`, one private network with the guide's addresses on its loopback) followed install.md: `apt install`,
`init`, `scp`, `systemctl enable --now`, and the first deploy. The operator's commands ran outside the containers.

| Check | Result |
|---|---|
| `apt install` of the package | Failed at first. `Recommends: runc` asked for 32 more packages, Python among them, and a remote site has no mirror. It is now only suggested |
| A directory copied by root, for a unit that runs as `lodestar` | Works: `StateDirectory` hands it over |
| `systemctl restart lodestar-agent` | The app kept its process |
| `kill -9` of a relay; a reboot of a relay, a replica and an agent | All came back unaided |
| A newer package; `apt remove` | The unit ran on; it stopped, and the app and the data stayed |
| `lab demo` from the package; `systemd-analyze verify` | Both pass |

## arm64
`qemu-system-aarch64`, with Debian's 6.1 kernel and the package's files, ran `lab demo` to its end. `lab sim smoke` there printed the same last 25 lines,
its whole score among them, as on amd64. Under user-mode emulation, the stored patch applies, and the tests of links and releases pass. No arm64 hardware was tried.
