# Stated readings
