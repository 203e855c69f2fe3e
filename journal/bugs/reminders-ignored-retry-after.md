# Reminders to Alertmanager ignored `Retry-After`

**Showed** to a tester of clients. Asked to wait two minutes, the ground posted again after 2 s.

**Cause.** Only the queue of events read the header.

**Fix.** A reminder's `Retry-After` holds back both reminders and events.

**Cost.** A new leader does not know of it, as with events.

**Test.** `TestAReminderKeepsToRetryAfter`.
