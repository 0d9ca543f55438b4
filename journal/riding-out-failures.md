# Riding out failures
