# Zones and weights
