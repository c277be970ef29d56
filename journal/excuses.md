# Excuses

placeholder
