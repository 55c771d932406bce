# Costs that grew with the roster
