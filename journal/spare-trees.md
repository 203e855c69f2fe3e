# Spare trees
