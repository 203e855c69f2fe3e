package mix

const vectorized = true
