# Mutation testing of the simulation

Reviews by reading found 41 defects that about 83,000 seeds had missed. A count of passing seeds therefore said
nothing about what the simulation can find. `tools/mutations` measures that with known defects.
