# A spare tree kept an outbox's file waiting, and took an app's last inodes

**Found** by the tester of [spare trees](../spare-trees.md), on small loop devices.

**An outbox stayed full.** An outbox judges its room before it takes any, so the disk never filled, and nothing told the spares to go. Now a machine drops them when it cannot pack a file for want of room, and when a controller says that it is short. A controller tells every machine, once a minute at most, since it does not know which share its disk. So one that stays short costs its whole site their spares. Taking a lost crate back from the ground still asks for none.

**An app could create no file for a moment,** where a release had a third of the disk's inodes. A spare was admitted by its bytes alone, and the watch came too late. Its inodes now count, and a block for each.

**Tests.** `TestAFileIsTakenThoughSpareTreesHoldItsRoom` and `TestNoSpareIsBegunThatWouldTakeTheLastInodes`.
