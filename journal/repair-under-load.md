# Repair under full load

## The estimate

## The memory of a dense node
