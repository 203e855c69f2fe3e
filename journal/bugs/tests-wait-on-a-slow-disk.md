# Two tests failed when the machine was very busy

**Showed** in one run of `.ci/run`, at a load of about 200 on 32 cores. Five Kubernetes subtests waited three minutes for pods, and the example's `initdb` did not end in three minutes. Another run of the Kubernetes tests on that machine stalled for five minutes at the same time.

**Cause.** By inference, since nothing traced the stall itself: syncs were slow, as a ground replica logged, and both tests made many in a row. `initdb` makes 993. The test's kubelet pulls with `skopeo`, and every `skopeo` on a machine takes one lock on one cache file, which `TestWhatIsDeletedAndWhatIsSpared` alone synced 590 times.

**Fix.** The test gives `initdb` `--no-sync`, and the kubelet's `skopeo` keeps its cache in memory. `strace` now shows no use of that file. No assertion or time limit changed.

**Cost.** None to the product.
