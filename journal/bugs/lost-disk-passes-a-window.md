# A lost disk began a deploy outside its window

**Showed** in drawn seeds, was kept as a limit, and was then shown on real processes, eleven hours early.

**Cause.** After a loss nothing older may start, so `untimely` dropped the window of an app that was down.

**Fix.** The window holds, as a freeze does. The app counts as stuck, and its note names `rollout break-freeze`.

**Cost.** The app is down until its window, or that command and one trip. No design keeps the window, the order and the app: the site cannot know that the newer generation had not begun, unless it trusts a clock.

**Tests.** `TestAfterALossAnAppKeepsItsWindowThoughItIsDown`, and seed 41900589.
