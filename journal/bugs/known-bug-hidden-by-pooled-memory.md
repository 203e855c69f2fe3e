# A known bug's test could miss its bug

**Found by** `go test -shuffle=on -count=6 ./internal/content/release`, in which `TestTheLargestReleasesManifestsFitAControllersMemory` once said that its bug no longer shows.

**Cause.** It measures the heap's growth and multiplies that by 40. One collection does not empty a `sync.Pool`, so buffers that earlier tests had left counted at its start and not at its end. In six runs it read 631 to 713 MB, against a limit of 512.

**Fix.** It collects twice. The same six runs each read 875 MB.

**Cost.** None to the product.
