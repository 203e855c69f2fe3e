# The outbox
